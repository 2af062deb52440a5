"""As much of a QGIS expression as the server can test. QGIS tests the whole of it again."""

from __future__ import annotations

import re
from typing import Any, NamedTuple

from qgis.core import (
    QgsExpression,
    QgsExpressionNode,
    QgsExpressionNodeBinaryOperator,
    QgsExpressionNodeColumnRef,
    QgsExpressionNodeInOperator,
    QgsExpressionNodeLiteral,
    QgsExpressionNodeUnaryOperator,
)

from .table import Column, Table, is_null

_Op = QgsExpressionNodeBinaryOperator.BinaryOperator
_SIGNS = {_Op.boEQ: "=", _Op.boNE: "<>", _Op.boLT: "<", _Op.boLE: "<=", _Op.boGT: ">", _Op.boGE: ">="}
_MOST_TESTS, _MOST_LETTERS, _PATTERN_LETTERS = 30, 25_000, 40  # Two of them stay within the server's limits.
_NEAR = 1e-15  # QGIS takes numbers for equal that differ by a little less.
_NOT_ONLY_TEXT = re.compile(r"\s*([-+.\d\[{\"]|true|false|inf|nan)", re.IGNORECASE)


class Cql(NamedTuple):
    """It holds for every feature for which its expression does, and if it `is_exact` for no other."""

    text: str = ""
    is_exact: bool = False
    tests: int = 0

    def both(self, other: Cql) -> Cql:
        text = f"({self.text} AND {other.text})" if self.text and other.text else self.text or other.text
        return Cql(text, self.is_exact and other.is_exact, self.tests + other.tests)

    def either(self, other: Cql) -> Cql:
        if not (self.text and other.text):
            return Cql()
        return Cql(
            f"({self.text} OR {other.text})", self.is_exact and other.is_exact, self.tests + other.tests
        )


def quoted_name(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def quoted_text(text: str) -> str:
    return "'" + text.replace("\\", "\\\\").replace("'", "''") + "'"


def _literal(node: QgsExpressionNode) -> Any:
    """None for anything else."""
    if isinstance(node, QgsExpressionNodeUnaryOperator) and node.op() == node.UnaryOperator.uoMinus:
        value = _literal(node.operand())
        return -value if type(value) in (int, float) else None
    return node.value() if isinstance(node, QgsExpressionNodeLiteral) and not is_null(node.value()) else None


def _index(node: QgsExpressionNode, table: Table) -> int:
    return int(table.fields.lookupField(node.name())) if isinstance(node, QgsExpressionNodeColumnRef) else -1


def _column(node: QgsExpressionNode, table: Table) -> Column | None:
    index = _index(node, table)
    column = table.columns[index - 1] if index > 0 else None
    return column if column and column.name.isprintable() and column.name not in ("", "geometry") else None


def _operand(column: Column, value: Any) -> Cql:
    """For a test of equality. A field of text may also hold other values, which QGIS sees as JSON."""
    if (
        column.kind in ("integer", "number")
        and isinstance(value, str)
        and re.fullmatch(r"-?[0-9]{1,15}", value)
    ):
        value = int(value)
    if type(value) in (int, float) and abs(value) < 2**53 and column.kind in ("integer", "number", "string"):
        return Cql(repr(value), column.kind != "string")
    if type(value) is bool and column.kind == "boolean":
        return Cql(str(value).upper(), True)
    if isinstance(value, str) and column.kind == "string" and not value.startswith(("[", "{", '"')):
        return Cql(quoted_text(value), not _NOT_ONLY_TEXT.match(value))
    return Cql()


def _is_fuzzy(column: Column, operand: Cql) -> bool:
    """Whether QGIS takes other numbers for equal to it. From 16 on they lie too far apart."""
    if not re.fullmatch(r"-?[0-9][-+.e0-9]*", operand.text):
        return False
    number = float(operand.text)
    return abs(number) < 16 and (column.kind == "number" or not number.is_integer())


def _near(column: Column, operands: list[Cql]) -> Cql:
    numbers, name = [float(one.text) for one in operands], quoted_name(column.name)
    return Cql(f"({name} >= {min(numbers) - _NEAR!r} AND {name} <= {max(numbers) + _NEAR!r})", tests=2)


def _like(column: Column, pattern: Any, ignores_case: bool) -> Cql:
    """By its first run of plain letters, since the two fold case and escape differently."""
    run = re.match(r"([%_]*)([^%_\\]+)", pattern) if isinstance(pattern, str) else None
    if column.kind != "string" or not run or run[2].startswith(("[", "{", '"')):
        return Cql()
    name, text = quoted_name(column.name), quoted_text("%" * bool(run[1]) + run[2][:_PATTERN_LETTERS] + "%")
    test = Cql(f"CASEI({name}) LIKE CASEI({text})" if ignores_case else f"{name} LIKE {text}", tests=1)
    # Only a list or an object is there, and yet not equal to itself.
    return test.either(Cql(f"({name} IS NOT NULL AND ({name} = {name}) IS NULL)")) if run[1] else test


def _compiled(node: QgsExpressionNode, table: Table) -> Cql:
    if isinstance(node, QgsExpressionNodeInOperator) and not node.isNotIn():
        column = _column(node.node(), table)
        operands = [_operand(column, _literal(one)) for one in node.list().list()] if column else []
        if column and operands and all(one.text for one in operands):
            text = f"{quoted_name(column.name)} IN ({','.join(one.text for one in operands)})"
            test = Cql(text, all(one.is_exact for one in operands), 1)
            fuzzy = [one for one in operands if _is_fuzzy(column, one)]
            return test.either(_near(column, fuzzy)) if fuzzy else test
    if not isinstance(node, QgsExpressionNodeBinaryOperator):
        return Cql()
    op, left, right = node.op(), node.opLeft(), node.opRight()
    if op in (_Op.boAnd, _Op.boOr):
        return (Cql.both if op == _Op.boAnd else Cql.either)(_compiled(left, table), _compiled(right, table))
    if (column := _column(left, table)) is None:
        return Cql()
    name, value = quoted_name(column.name), _literal(right)
    if op in (_Op.boIs, _Op.boIsNot) and value is None and isinstance(right, QgsExpressionNodeLiteral):
        return Cql(f"{name} IS {'NOT ' * (op == _Op.boIsNot)}NULL", True, 1)
    if op in (_Op.boLike, _Op.boILike):
        return _like(column, value, op == _Op.boILike)
    operand = _operand(column, value)
    if operand.text and (op == _Op.boEQ or op in _SIGNS and column.kind in ("integer", "number")):
        is_fuzzy = op in (_Op.boEQ, _Op.boNE) and _is_fuzzy(column, operand)
        test = Cql(f"{name} {_SIGNS[op]} {operand.text}", operand.is_exact and not is_fuzzy, 1)
        return test.either(_near(column, [operand])) if is_fuzzy and op == _Op.boEQ else test
    return Cql()


def compiled(expression: QgsExpression | None, table: Table) -> Cql:
    if expression is None:
        return Cql(is_exact=True)
    cql = Cql() if expression.rootNode() is None else _compiled(expression.rootNode(), table)
    return cql if cql.tests <= _MOST_TESTS and len(cql.text) <= _MOST_LETTERS else Cql()


def ids_named(expression: QgsExpression | None, table: Table) -> list[str] | None:
    """If it only asks for some ids, as a relation does."""
    node = None if expression is None else expression.rootNode()
    if isinstance(node, QgsExpressionNodeInOperator) and not node.isNotIn():
        field, values = node.node(), list(map(_literal, node.list().list()))
    elif isinstance(node, QgsExpressionNodeBinaryOperator) and node.op() == _Op.boEQ:
        field, values = node.opLeft(), [_literal(node.opRight())]
    else:
        return None
    is_plain = _index(field, table) == 0 and all(isinstance(value, str) and value for value in values)
    return list(dict.fromkeys(values)) if is_plain else None
