"""Finds out when a machine lost power, stood still or was cut off, so that whoever causes those faults need not record them."""

import socket
import threading
import time

PORT, BEAT_S, GAP_S = 7490, 0.05, 1


class Pulse:
    def __init__(self, folder, name, peers, log):
        self.file, self.name, self.peers, self.log = folder / "pulse", name, peers, log
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

    def last_beat(self):
        return self.file.stat().st_mtime if self.file.exists() else None

    def start(self):
        self.socket.bind(("", PORT))
        for job in self._beat, self._listen:
            threading.Thread(target=job, daemon=True).start()

    def _beat(self):
        last = time.time()
        while True:
            self.file.touch()
            for peer in self.peers:
                self.socket.sendto(self.name.encode(), (peer, PORT))
            time.sleep(BEAT_S)
            if (now := time.time()) - last > GAP_S:
                self.log.note("standstill", start=last, end=now)
            last = now

    def _listen(self):
        heard = dict.fromkeys(self.peers, time.time())
        while True:
            peer = self.socket.recv(256).decode()
            if (now := time.time()) - heard[peer] > GAP_S:
                self.log.note("silence", peer=peer, start=heard[peer], end=now)
            heard[peer] = now
