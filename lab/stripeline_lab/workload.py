"""The customers: open-loop Zipf reads, new objects, deletes and overwrites."""

import asyncio
import functools
import gc
import itertools
import math
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from multiprocessing.connection import Connection
from typing import NamedTuple

from .dataset import (
    HOT_BUCKET,
    Dataset,
    Value,
    compute_mean_size,
    create_random,
    create_value,
    draw_size,
)
from .history import ABSENT, Operation, index_values_by_key, read_range, write_value
from .s3 import S3Access, S3Client
from .scenario import Burst, Reads, Scenario

ARCHIVAL_PHASE = "during"
WARM_UP_PHASE = "warm-up"
PROBE_PHASE = "probe"
_PROBE_BYTES = 4096


class Phase(NamedTuple):
    """A period of load. It lasts at least until both minimums are reached."""

    name: str
    min_duration_s: float = 0.0
    min_read_count: int = 0


class Share(NamedTuple):
    """One of `client_count` clients that divide a scenario's rates evenly."""

    client_index: int = 0
    client_count: int = 1


def get_burst_factor(bursts: Sequence[Burst], offset_s: float) -> float:
    return math.prod(
        burst.factor for burst in bursts if burst.at_s <= offset_s < burst.at_s + burst.duration_s
    )


class _ZipfSampler:
    """Draws values; the one of rank r, in a random order, has weight r^-exponent."""

    def __init__(self, values: Sequence[Value], exponent: float, order: random.Random) -> None:
        self._values = order.sample(values, len(values))
        weights = (math.pow(rank + 1, -exponent) for rank in range(len(values)))
        self._cumulative_weights = list(itertools.accumulate(weights))

    def draw_value(self, generator: random.Random) -> Value:
        return generator.choices(self._values, cum_weights=self._cumulative_weights)[0]


class ReadSampler:
    """Draws the objects and ranges of reads. The order of popularity depends only on the seed."""

    def __init__(self, scenario: Scenario, dataset: Dataset) -> None:
        exponent = scenario.reads.zipf if scenario.reads else 0.0
        order = create_random(scenario.seed, "popularity")
        self.cold = _ZipfSampler(dataset.cold, exponent, order)
        self._hot = _ZipfSampler(dataset.hot, exponent, order) if dataset.hot else self.cold

    def draw_read(self, reads: Reads, generator: random.Random) -> tuple[Value, range]:
        is_cold = generator.random() < reads.cold_fraction
        value = (self.cold if is_cold else self._hot).draw_value(generator)
        length = min(draw_size(generator, reads.sizes), value.size)
        offset = generator.randint(0, value.size - length)
        return value, range(offset, offset + length)


class Workload:
    """Issues requests at Poisson arrival times, whether or not earlier ones have finished."""

    def __init__(
        self,
        scenario: Scenario,
        dataset: Dataset,
        access: S3Access,
        earlier_history: Sequence[Operation] = (),
        share: Share = Share(),
    ) -> None:
        self._share = share
        self._scenario = scenario
        self._dataset = dataset
        self._client = S3Client(access)
        self._versions = index_values_by_key(dataset, earlier_history)
        self._stream_name = str(self._make_unique(len(earlier_history)))
        self._sampler = ReadSampler(scenario, dataset)
        self._history: list[Operation] = []
        self._requests: set[asyncio.Task[None]] = set()
        self._arrival_tasks: list[asyncio.Task[None]] = []
        self._phase_name = ""
        self._phase_start_time = 0.0
        self._phase_read_count = 0

    async def run_phase(self, phase: Phase) -> None:
        """Starts `phase` and returns at its minimums. The load continues until the next call."""
        self._stop_arrivals()
        self._phase_name = phase.name
        self._phase_start_time = time.time()
        self._phase_read_count = 0
        reads, writes = self._scenario.reads, self._scenario.writes
        if reads:
            self._start_arrivals(
                "read",
                reads.bytes_per_s / compute_mean_size(reads.sizes),
                functools.partial(self._issue_read, reads),
                reads.bursts,
            )
        if writes:
            mean_size = compute_mean_size(self._scenario.data.object_sizes)
            self._start_arrivals("put", writes.bytes_per_s / mean_size, self._issue_put)
        if writes and phase.name == ARCHIVAL_PHASE:
            self._start_arrivals("delete", writes.deletes_per_s, self._issue_delete)
            self._start_arrivals("overwrite", writes.overwrites_per_s, self._issue_overwrite)
        await asyncio.sleep(phase.min_duration_s)
        while reads and self._phase_read_count < phase.min_read_count:
            await asyncio.sleep(0.01)

    async def finish(self) -> list[Operation]:
        """Stops the load, waits for the requests in flight and returns the history."""
        self._stop_arrivals()
        while self._requests:
            await asyncio.wait(self._requests)
        self._client.close()
        return self._history

    def _make_unique(self, number: int) -> int:
        """Maps `number` to one that no other client gets."""
        return number * self._share.client_count + self._share.client_index

    def _stop_arrivals(self) -> None:
        while self._arrival_tasks:
            self._arrival_tasks.pop().cancel()

    def _start_arrivals(
        self,
        name: str,
        rate_per_s: float,
        issue: Callable[[random.Random, float], None],
        bursts: Sequence[Burst] = (),
    ) -> None:
        generator = create_random(
            self._scenario.seed, f"{name}/{self._phase_name}/{self._stream_name}"
        )

        rate_per_s /= self._share.client_count

        async def generate_arrivals() -> None:
            offset_s = 0.0
            while True:
                offset_s += generator.expovariate(rate_per_s * get_burst_factor(bursts, offset_s))
                due_time = self._phase_start_time + offset_s
                await asyncio.sleep(due_time - time.time())
                issue(generator, due_time)

        if rate_per_s > 0:
            self._arrival_tasks.append(asyncio.create_task(generate_arrivals()))

    def _start_request(self, request: Awaitable[Operation], due_time: float, phase: str) -> None:
        async def record_result() -> None:
            operation = await request
            self._history.append(operation._replace(scheduled_time=due_time, phase=phase))
            if operation.kind != "get":
                self._issue_probe(operation.key)

        task = asyncio.create_task(record_result())
        self._requests.add(task)
        task.add_done_callback(self._requests.discard)

    def _issue_read(self, reads: Reads, generator: random.Random, due_time: float) -> None:
        value, byte_range = self._sampler.draw_read(reads, generator)
        self._phase_read_count += 1
        request = read_range(self._client, self._versions[value.key], byte_range)
        self._start_request(request, due_time, self._phase_name)

    def _issue_probe(self, key: str) -> None:
        """Reads a key just after its write returned, when a stale read is most likely."""
        versions = self._versions[key]
        request = read_range(self._client, versions, range(min(_PROBE_BYTES, versions[0].size)))
        self._start_request(request, time.time(), PROBE_PHASE)

    def _issue_version(self, key: str, size: int, due_time: float) -> None:
        versions = self._versions.setdefault(key, [])
        versions.append(
            create_value(self._scenario.seed, key, self._make_unique(len(versions)), size)
        )
        self._start_request(write_value(self._client, versions[-1]), due_time, self._phase_name)

    def _issue_put(self, generator: random.Random, due_time: float) -> None:
        self._issue_version(
            f"{HOT_BUCKET}/new-{self._make_unique(len(self._versions)):08}",
            draw_size(generator, self._scenario.data.object_sizes),
            due_time,
        )

    def _issue_overwrite(self, generator: random.Random, due_time: float) -> None:
        # Popular keys, so that overwrites race with reads. The size stays, so ranges stay valid.
        value = self._sampler.cold.draw_value(generator)
        self._issue_version(value.key, value.size, due_time)

    def _issue_delete(self, generator: random.Random, due_time: float) -> None:
        deletion = Value(generator.choice(self._dataset.cold).key, ABSENT, 0)
        self._start_request(write_value(self._client, deletion), due_time, self._phase_name)


def serve_workload(workload: Workload, connection: Connection) -> None:
    """Worker body: runs each Phase received; None ends the load and gets the history."""

    async def serve_requests() -> None:
        while (phase := await asyncio.to_thread(connection.recv)) is not None:
            await workload.run_phase(phase)
            connection.send(None)
        connection.send(await workload.finish())

    # A full collection would pause the clients and appear as read latency.
    gc.freeze()
    gc.set_threshold(700, 10, 2**30)
    asyncio.run(serve_requests())
