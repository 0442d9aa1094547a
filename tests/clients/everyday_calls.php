<?php
// usage: everyday_calls.php PORT

function expect($got, $wanted)
{
    if ($got !== $wanted) {
        throw new Exception(json_encode($got) . " is not " . json_encode($wanted));
    }
}

$redis = new Redis();
$redis->connect("127.0.0.1", (int) $argv[1]);
expect($redis->auth(["app", "s3cret"]), true);
expect([$redis->set("app:a", "one", ["nx"]), $redis->setnx("app:a", "two")], [true, false]);
expect([$redis->append("app:a", "!"), $redis->get("app:a"), $redis->get("app:none")], [4, "one!", false]);
expect([$redis->type("app:a"), $redis->ttl("app:a"), $redis->exists("app:a")], [Redis::REDIS_STRING, -1, 1]);
expect($redis->multi()->decrBy("app:n", 3)->mget(["app:n"])->unlink("app:a")->exec(), [-3, ["-3"], 1]);

$many = array_map(fn($number) => "app:k$number", range(100, 199));
expect($redis->msetnx(array_fill_keys($many, "")), true);
[$cursor, $found] = [null, []];
while (($page = $redis->scan($cursor, "app:k*")) !== false) {
    array_push($found, ...$page);
}
expect($found, $many);

$redis->watch("app:n");
$redis->incr("app:n");
expect($redis->multi()->incr("app:done")->exec(), false);
$redis->incr("app:done");
