"""A linear program over non-negative variables, solved by GLPK's `glpsol`."""

import tempfile
from collections import defaultdict
from collections.abc import Hashable
from pathlib import Path

from .errors import LabError
from .linux import run_command


class LinearProgram:
    """Each row requires that the sum of its terms is at least its minimum, which defaults to 0."""

    def __init__(self) -> None:
        self.minimums: dict[Hashable, float] = defaultdict(float)
        self._rows: dict[Hashable, dict[int, float]] = defaultdict(lambda: defaultdict(float))
        self._variable_count = 0

    def add_variable(self, *terms: tuple[Hashable, float]) -> int:
        """Each term is a row and the variable's coefficient in it. Returns the variable."""
        self._variable_count += 1
        for row, coefficient in terms:
            self._rows[row][self._variable_count] += coefficient
        return self._variable_count

    def minimize(self, variable: int) -> float:
        lines = ["Minimize", f"x{variable}", "Subject To"]
        for row, terms in self._rows.items():
            lines += [f"{coefficient:+.12g} x{index}" for index, coefficient in terms.items()]
            lines.append(f">= {self.minimums[row]:.12g}")
        with tempfile.NamedTemporaryFile() as solution:
            run_command(["glpsol", "--lp", "/dev/stdin", "--write", solution.name], lines + ["End"])
            # "s bas ROWS COLUMNS PRIMAL_STATUS DUAL_STATUS OBJECTIVE"; f is feasible.
            *_, primal_status, dual_status, objective = next(
                line.split()
                for line in Path(solution.name).read_text().splitlines()
                if line.startswith("s ")
            )
        if (primal_status, dual_status) != ("f", "f"):
            raise LabError("the linear program has no solution")
        return float(objective)
