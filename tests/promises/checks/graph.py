"""A directed graph with labelled edges and a cycle search."""

from collections import deque
from collections.abc import Hashable


class Graph:
    def __init__(self) -> None:
        self._edges: dict[Hashable, dict[Hashable, str]] = {}

    def add_edge(self, source: Hashable, target: Hashable, label: str) -> None:
        if source != target:
            self._edges.setdefault(source, {}).setdefault(target, label)

    def find_cycle(self) -> list[tuple[Hashable, str]]:
        """Returns a short cycle as (vertex, label of its outgoing edge) pairs, or []."""
        finished: set[Hashable] = set()
        for root in self._edges:
            if root in finished:
                continue
            # An insertion-ordered stack of the current path, with each vertex's remaining edges.
            path = {root: iter(self._edges[root])}
            while path:
                vertex = next(reversed(path))
                target = next(path[vertex], None)
                if target is None:
                    finished.add(path.popitem()[0])
                elif target in path:
                    return self._shorten_cycle(target)
                elif target not in finished:
                    path[target] = iter(self._edges.get(target, ()))
        return []

    def _shorten_cycle(self, start: Hashable) -> list[tuple[Hashable, str]]:
        cycle = self._find_shortest_cycle(start)
        samples = cycle[::len(cycle) // 8 + 1]
        return min((self._find_shortest_cycle(vertex) for vertex, _ in samples), key=len)

    def _find_shortest_cycle(self, start: Hashable) -> list[tuple[Hashable, str]]:
        """Precondition: `start` lies on a cycle."""
        parents: dict[Hashable, Hashable] = {}
        queue = deque([start])
        while start not in parents:
            vertex = queue.popleft()
            for target in self._edges.get(vertex, ()):
                if target not in parents:
                    parents[target] = vertex
                    queue.append(target)
        cycle: list[tuple[Hashable, str]] = []
        vertex = start
        while not cycle or vertex != start:
            cycle.append((parents[vertex], self._edges[parents[vertex]][vertex]))
            vertex = parents[vertex]
        return cycle[::-1]
