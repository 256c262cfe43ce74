#!/usr/bin/env bash
# A stranger with no key leaves 4,000 TLS handshakes unfinished, each 64 KB into its first message.
MEMORY=512
. "$(dirname "$0")/lib.sh"
[ "$(ulimit -Hn)" = unlimited ] || [ "$(ulimit -Hn)" -ge 8192 ] || { echo "it needs 8,192 open files"; exit 77; }
site
up || exit 2
lane || exit 2
before=$(peak_mib ${pids[0.0]})
python3 - <<'END' || exit 2
import resource, socket, time
resource.setrlimit(resource.RLIMIT_NOFILE, (8192, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
record = lambda body: b"\x16\x03\x01" + len(body).to_bytes(2, "big") + body
hello = record(b"\x01\x00\xff\x00" + bytes(16380)) + record(bytes(16384)) * 2 + record(bytes(15000))
calls = []
for _ in range(4000):
    calls.append(socket.create_connection(("127.0.0.1", 24001)))
    try:
        calls[-1].sendall(hello)
    except ConnectionError:
        pass
time.sleep(2)
END
after=$(peak_mib ${pids[0.0]})
echo "-- the worker went from $before MiB to $after MiB"
[ "$after" -le 192 ] || bug "an idle worker is over the 192 MiB that it sets aside for all but its budgets"
exit $STATUS
