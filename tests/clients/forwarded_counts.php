<?php
// usage: forwarded_counts.php PORT KEY SINCE
// As forwarded_counts.mjs, with phpredis.
[, $port, $key, $since] = $argv;
$redis = null;

// The reply, or the error's code.
function call(...$words)
{
    global $redis, $port;
    try {
        if ($redis === null) {
            $redis = new Redis();
            $redis->connect("127.0.0.1", (int) $port);
        }
        $reply = $redis->rawCommand(...$words);
        if ($reply !== false) {
            return $reply;
        }
        $error = $redis->getLastError() ?? "";
        $redis->clearLastError();
    } catch (RedisException $exception) {
        $error = $exception->getMessage();
    }
    $code = preg_match("/^[A-Z]{3,}(?= )/", $error, $found) ? $found[0] : "closed";
    if (!in_array($code, ["OFFLINE", "TIMEOUT", "READONLY", "LOADING", "closed"])) {
        throw new Exception($error);
    }
    if ($code === "closed") {
        $redis = null;
    }
    usleep(20000);
    return $code;
}

stream_set_blocking(STDIN, false);
$tally = ["commits" => 0, "increments" => 0, "in_doubt" => 0];
while (fread(STDIN, 1) === "" && !feof(STDIN)) {
    do {
        $version = call("COMMIT", "ID", "$key/{$tally["commits"]}", "SINCE", $since, "ADD", $key, 1);
    } while (is_string($version));
    $since = $version;
    ++$tally["commits"];
    $read = call("LATEST", "READ", $key);
    if (!is_string($read) && (int) $read[2][0] !== $tally["commits"]) {
        throw new Exception(json_encode($read));
    }
    $reply = call("INCR", "$key/plain");
    $tally["increments"] += (int) is_int($reply);
    $tally["in_doubt"] += (int) ($reply === "TIMEOUT" || $reply === "closed");
    echo json_encode($tally), "\n";
}
