#!/usr/bin/env python3
"""idle_callers.py COUNT PORT...: keeps so many idle connections to each port of loopback, and replaces those that end.

Half of them say nothing, and half begin a TLS handshake. On SIGTERM it prints how many it has made.
"""
import resource
import selectors
import signal
import socket
import struct
import sys

HALF_A_HELLO = b"\x16\x03\x01\x02\x00\x01\x00\x01\xfc" + bytes(100)


def main():
    count, *ports = map(int, sys.argv[1:])
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    selector = selectors.DefaultSelector()
    made = 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(print(made)))

    def call(port):
        nonlocal made
        made += 1
        caller = socket.socket()
        caller.setblocking(False)
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        caller.connect_ex(("127.0.0.1", port))
        selector.register(caller, selectors.EVENT_WRITE if made % 2 else selectors.EVENT_READ, port)

    for port in ports * count:
        call(port)
    while True:
        for key, events in selector.select():
            try:
                if events & selectors.EVENT_WRITE:
                    key.fileobj.send(HALF_A_HELLO)
                    selector.modify(key.fileobj, selectors.EVENT_READ, key.data)
                    continue
            except OSError:
                pass
            selector.unregister(key.fileobj)
            key.fileobj.close()
            call(key.data)


if __name__ == "__main__":
    main()
