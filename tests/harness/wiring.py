"""The links between the members of a group, which can be cut, delayed, narrowed or reset.

Each member dials through an HTTP proxy of its own, so the addresses stay the real ones, and clients and
followers are not affected. A cut holds bytes back and closes nothing, as a lost route does.
"""

import asyncio
import threading
import time
from contextlib import suppress
from functools import partial


class Wiring:
    def __init__(self, round_trip=0.0):
        self.round_trip = round_trip  # in seconds; it may be changed at any time
        self._members = {}  # by fleet address
        self._proxies = {}
        self._cuts = set()  # senders, and those who do not hear them; None stands for any member
        self.rates = {}  # the bytes a second that a member can receive, which its connections share
        self._busy_until = {}
        self._sinks = set()
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def options_for(self, member, fleet_address):
        self._members[fleet_address] = member
        if member not in self._proxies:
            self._proxies[member] = self._run(
                asyncio.start_server(partial(self._tunnel, member), "127.0.0.1")
            )
        return ["--proxy", "%s:%d" % self._proxies[member].sockets[0].getsockname()]

    def cut(self, sender=None, receiver=None, one_way=False):
        """Cuts two members apart, or one from all others, or with no argument every link."""
        self._cuts |= {(sender, receiver)} if one_way else {(sender, receiver), (receiver, sender)}

    def heal(self, member=None):
        """Ends the cuts that name that member, or all."""
        self._cuts = {cut for cut in self._cuts if member is not None and member not in cut}

    def reset(self):
        """Ends every connection, and drops what was under way."""

        async def abort():
            for sink in self._sinks:
                sink.transport.abort()

        self._run(abort())

    def close(self):
        self._run(self._end_tunnels())
        self._loop.call_soon_threadsafe(self._loop.stop)

    def _run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _end_tunnels(self):
        for proxy in self._proxies.values():
            proxy.close()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _tunnel(self, caller, from_caller, to_caller):
        with suppress(OSError, EOFError, asyncio.CancelledError):
            address = (await from_caller.readuntil(b"\r\n\r\n")).split()[1].decode()
            callee = self._members.get(address)
            # So that a member that is cut off cannot even tell whether the other's port is open.
            await self._travel(caller, callee, time.monotonic() + self.round_trip / 2)
            from_callee, to_callee = await asyncio.open_connection(*address.rsplit(":", 1))
            to_caller.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(
                self._carry(from_caller, to_callee, caller, callee),
                self._carry(from_callee, to_caller, callee, caller),
            )
        to_caller.close()

    async def _carry(self, source, sink, sender, receiver):
        under_way = asyncio.Queue(4096)

        async def receive():
            with suppress(OSError):
                while data := await source.read(1 << 16):
                    await under_way.put((time.monotonic(), data))
            await under_way.put((time.monotonic(), b""))

        receiving = asyncio.create_task(receive())
        self._sinks.add(sink)
        try:
            while True:
                sent, data = await under_way.get()
                await self._travel(sender, receiver, sent)
                if not data:
                    break
                await self._deliver(data, sink, receiver)
        finally:
            self._sinks.discard(sink)
            receiving.cancel()
            sink.close()

    async def _deliver(self, data, sink, receiver):
        while data:
            size = len(data)
            if rate := self.rates.get(receiver):
                size, now = min(size, rate // 20), time.monotonic()
                self._busy_until[receiver] = max(now, self._busy_until.get(receiver, 0)) + size / rate
                await asyncio.sleep(self._busy_until[receiver] - now)
            sink.write(data[:size])
            await sink.drain()
            data = data[size:]

    async def _travel(self, sender, receiver, sent):
        if sender is None or receiver is None:
            return
        await asyncio.sleep(sent + self.round_trip / 2 - time.monotonic())
        while self._cuts & {(sender, receiver), (sender, None), (None, receiver), (None, None)}:
            await asyncio.sleep(0.02)
