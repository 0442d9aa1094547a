# The code against the manuals of what it uses

Tests on a simulated disk and against our own client cannot show a wrong belief about a system call, a library or a
protocol, because they share it. So each belief was looked up. The verdicts are model-labelled.

Sources: Linux man-pages 6.03, OpenSSL 3.0's manual, `zstd.h`, the headers of Boost 1.81, and `RESP2.md` and
`RESP3.md` in redis/redis-specifications. The three RFC rules were read as sentences quoted in other projects' source,
not in the RFCs. For etcd they are its gateway's manual, `rpc.proto`, `error.go` and `simple_token.go`, and trials of release 3.4.23.

## Mismatches, each fixed with a test that failed first

| Assumption | Source opened | What it says, and the fix |
|---|---|---|
| Beast refuses a `Transfer-Encoding` that it cannot read | `basic_parser.ipp`; RFC 9112 6.3 | It ignores one that does not end in `chunked`, so the body was run as the next request. The RFC asks for 400 and a close. Anything but `chunked` now gets that. |
| `fflush` is enough for standard output | write(2), close(2) | An error can be delayed until a sync or the close, so `backup ADDRESS - > file` could lose bytes and exit 0. It is now synced, unless fsync(2)'s `EINVAL` or `EROFS` says that it cannot be. |
| The import's sorted runs read back as they were written | write(2), fsync(2) | Only a sync reports a failed write-back, and runs have no checksum. Each is now synced by the thread that wrote it. A million unsorted records of 416 bytes, on a busy machine, alternately: 3.39, 2.92 and 2.73 s without, and 2.94, 2.85 and 2.76 s with. |
| `SSL_set1_host` is all that a TLS client needs | SSL_set1_host(3), SSL_set_tlsext_host_name(3); RFC 6066 3 | It only checks the certificate. The name is now sent as well, unless it is an IP address. |
| `SSL_set1_host` takes an IP address | SSL_set1_host(3), X509_VERIFY_PARAM_set1_ip_asc(3) | It worked, but is documented for DNS names only. Addresses now use the second call. Its test is the existing one, which passed before too. |
| A proxy opens a tunnel with 200 | RFC 9110 9.3.6 | Any 2xx does, and is now accepted. |
| etcd refuses a token that is no longer good | `isValidSimpleToken` | A token names an index of etcd's log, and a request waits for that index. After a restore from a backup it may never come, so with `--etcd-user` no member could take over until it was restarted. A token is now dropped after any failed call (1bc25e7). |

## Assumptions that hold

| Part | Assumption | Source opened |
|---|---|---|
| `io` | `fdatasync` covers a change of size. A new or renamed entry needs its directory synced. | fsync(2) |
| `io` | A sync can report a full disk after the write succeeded, so that is never taken as safe to retry. | fsync(2), write(2) |
| `io` | Reads and writes can be short, and a read of zero is the end. | pread(2) |
| `io` | `RWF_NOWAIT` can give less, or zero before the end. Only a full count is used. | readv(2), with its BUGS |
| `io` | A rename replaces its target atomically. Its order across a power loss is not stated; a torn header fails its checksum. | rename(2) |
| `io` | A lock belongs to the open file, so a second open in one process conflicts. | flock(2) |
| `io` | Punching a hole changes only the range given. | fallocate(2) |
| `io` | A length of zero means the rest of the file, and `POSIX_FADV_RANDOM` turns read-ahead off. | posix_fadvise(2) |
| `io` | `close` need not be checked after a sync. | close(2) |
| `io` | Only 1 from `RAND_bytes` is success. | RAND_bytes(3) |
| `store/disk` | A write-back error is reported once for each open file. The log and the page file each hold a lock over the sync and the record of its failure, so no second thread sees a false success. | fsync(2); `file_check_and_advance_wb_err` in Linux |
| `cli` | With `SIGXFSZ` ignored, a file size limit gives `EFBIG`. | getrlimit(2) |
| `cli` | `sync_file_range` promises nothing durable, and a length of zero is the whole rest. It is only a hint here. | sync_file_range(2) |
| `cli` | `O_NOFOLLOW` guards only the last part of the path. | open(2) |
| `history` | Ed25519 takes no digest. Only 1 from `EVP_DigestVerify` is success. | EVP_DigestSignInit(3), EVP_DigestVerifyInit(3) |
| `history` | `X509_sign` returns a size. A password callback may return -1. | X509_sign(3), PEM_read_bio_PrivateKey(3) |
| `base` | A digest context can be initialised again after its final call. | EVP_DigestInit(3) |
| `net` | Depth 0 allows a token and the authority, with nothing between. | SSL_CTX_set_verify(3) |
| `net` | `X509_V_FLAG_NO_CHECK_TIME` turns off the dates. Tickets can be set to none. | X509_VERIFY_PARAM_set_flags(3), SSL_CTX_set_num_tickets(3) |
| `net` | A TLS stream needs one strand, and one write at a time. Each connection stays on one thread. | `ssl/stream.hpp`, `write.hpp` |
| `net` | `ssl::context` takes over a native handle. A concurrency hint of 1 keeps the locks. | `ssl/context.hpp`, `concurrency_hint.hpp` |
| `net` | Destroying a resolver cancels it. An acceptor reuses its address. Asio sends with `MSG_NOSIGNAL`. | `basic_resolver.hpp`, `basic_socket_acceptor.hpp`, `socket_ops.ipp` |
| `transfer` | A frame's stated size is untrusted, and "unknown" and "error" are above any limit. `ZSTD_decompress` needs the exact input. | `zstd.h` |
| `transfer` | `ZSTD_compressBound` covers one pass only, so room is added for each flush. The amount is ours, and a shortfall would abort, not truncate. | `zstd.h` |
| `server` | An accepted socket inherits no `O_NONBLOCK`. `accept` can return the new socket's error; the listener then stays readable. | accept(2) |
| `server` | Errors and hang-ups are always reported. A closed connection must outlive the events already fetched. | epoll_ctl(2), epoll(7) |
| `server` | The wake-up counter holds 2^64 - 2, so it need not be read. | eventfd(2) |
| `server` | `SSL_get_error` needs an empty error queue, so each failure clears it. | SSL_get_error(3) |
| `server` | Without read-ahead, `SSL_pending` covers all that is buffered. | SSL_pending(3) |
| `server` | An unexpected end may be ignored if the protocol frames its own requests. | SSL_CTX_set_options(3) |
| `server` | After `need_more`, Beast wants the same bytes again with more. Its body limit covers chunks. It refuses a length before `chunked`. | `basic_parser.hpp`, `basic_parser.ipp` |
| `client` | A connection tries every address of a name, and IPv6 needs brackets. | BIO_s_connect(3) |
| `client` | A blocked write is repeated with the same arguments. | SSL_write(3) |
| `resp` | Simple strings and errors hold no CR or LF. Integers fit 64 signed bits, strings 512 MB. A length of -1 is null. A line without `*` is an inline command. | `RESP2.md` |
| `resp` | A connection starts in RESP2 and stays there after a failed `HELLO`. Another version gets `NOPROTO`. The reply names `server`, `version` and `proto`. Requests are never streamed. | `RESP3.md` |
| `etcd` | A range is linearizable by default. A transaction is atomic, and its `failure` branch can read the key. Bytes are base64. | `rpc.proto`; the gateway's manual |
| `etcd` | A missing key compares as revision 0. A lapsed token gets a 4xx, a signed one too. The gateway takes no user from a certificate. | `error.go`; the gateway's manual; `test_etcd.py` |
| `store/disk` | `ZSTD_compress2` starts a new frame even after a failure, states its size, and keeps the dictionary. Experimental parameters can change between releases. | `zstd.h` |
| `io` | `mincore` gives a snapshot that may be stale, so a read after it can still wait. Only the lowest bit counts. | mincore(2) |
| `io` | `O_DIRECT` needs an aligned buffer, offset and length, and may be refused at the open or the read. Both fall back. | open(2) |
| `io` | `statx` with an empty path and `AT_EMPTY_PATH` looks at the descriptor. `CLOCK_BOOTTIME` counts a suspend. | statx(2), clock_gettime(2) |
| `io` | `sched_getaffinity` fails if the machine has more cores than the set. | sched_setaffinity(2) |
| `net` | An unprivileged process gets only the allowed congestion controls, so the choice is read back. | tcp(7) |
| `cli` | `SECBIT_NO_SETUID_FIXUP` keeps root's capabilities across `seteuid`. | capabilities(7) |

## Differences that stay

| Where | Difference | Why it stays |
|---|---|---|
| `server` | SSL_write(3) says that a repeated write "should" have the same length. More replies may have been appended. | The bytes already offered never change. This rests on OpenSSL's behaviour, not on its manual. |
| `server` | `RESP3.md` calls `proto` the highest version supported. We give the one in use. | After `HELLO 2` that is what tells a client how to read. |
| `client` | `SSL_set1_host` allows partial wildcards such as `www*` (X509_check_host(3)). | The certificate still needs a trusted authority. |
| `store/disk` | `zstd.h` does not say that `ZSTD_decompress_usingDDict` takes no dictionary. | Every page without one is read so, and any test would show a change. |
| `net` | The manuals of `SSL_key_update` and of ALPN were not to hand. | `tests/net` runs both against OpenSSL. |
