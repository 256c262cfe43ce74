#!/usr/bin/env bash
# Operator 3's control node calls its peers through relays, which then stall, and later end. The peers can call it, so it hears them all, and none hears it.
. "$(dirname "$0")/lib.sh"
site
mapfile -t ports < <(python3 -c "
import tomllib
for n, operator in enumerate(tomllib.load(open('cluster.toml', 'rb'))['operators']):
    if n != 3: print(operator['control'].split(':')[1])")
[ ${#ports[@]} = 6 ] || exit 2
cp cluster.toml relayed.toml
for port in "${ports[@]}"; do sed -i "s/:$port\"/:$((port + 2000))\"/" relayed.toml; done
sed -i s/cluster.toml/relayed.toml/ operator-3/operator.toml
python3 - "${ports[@]}" <<'END' &
import asyncio, sys

async def pump(reader, writer):
    while data := await reader.read(65536):
        writer.write(data)
    writer.close()

async def relay(reader, writer):
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] - 2000)
    await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

async def main():
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    servers = [await asyncio.start_server(relay, "127.0.0.1", int(port) + 2000) for port in sys.argv[1:]]
    await asyncio.gather(*(server.serve_forever() for server in servers))

asyncio.run(main())
END
pids[relays]=$!
up || exit 2
is_ready() { $B status --admin-key 3=admin.key; }
eventually 60 is_ready || exit 2

says_why() { is_ready | grep 'too few peers for a quorum' && ! is_ready; }
kill -STOP "${pids[relays]}"
eventually 90 says_why || bug "a control node whose links have stalled says that it is ready"
kill -CONT "${pids[relays]}"
eventually 90 is_ready || bug "it is not ready again"

stop relays
eventually 60 says_why || bug "a control node that no peer hears says that it is ready"
exit $STATUS
