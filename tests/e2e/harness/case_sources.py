"""Collects the code that a fault case uses, so that a requirement is also found in cases/lib."""
import ast
import functools
from pathlib import Path

LIBRARY_DIRECTORY = Path(__file__).resolve().parents[1] / "cases/lib"


@functools.cache
def index_module(path):
    """Maps each name that the module defines or imports from cases/lib to its top-level statement."""
    statements = {}
    for statement in ast.parse(path.read_text()).body:
        if isinstance(statement, (ast.FunctionDef, ast.ClassDef)):
            statements[statement.name] = statement
        elif isinstance(statement, ast.Assign):
            statements |= {name: statement for target in statement.targets for name in list_names(target)}
        elif isinstance(statement, ast.ImportFrom) and get_module_path(statement).exists():
            statements |= {alias.name: statement for alias in statement.names}
    return statements


def get_module_path(import_statement):
    return LIBRARY_DIRECTORY / f"{import_statement.module}.py"


def list_names(node):
    return [child.id for child in ast.walk(node) if isinstance(child, ast.Name)]


@functools.cache
def get_definition(path, name):
    """Returns the source of `name` in the module `path`, and the (path, name) pairs that it refers to."""
    statement = index_module(path).get(name)
    if statement is None:
        return "", []
    if isinstance(statement, ast.ImportFrom):
        return f"import {statement.module}", [(get_module_path(statement), name)]
    return ast.unparse(statement), [(path, used_name) for used_name in list_names(statement)]


def read_used_source(path):
    """Returns the text of the case `path`, and of each definition in cases/lib that it can reach."""
    sources = [path.read_text()]
    if path.suffix != ".py":
        return sources[0]
    pending, visited = [(path, name) for name in index_module(path)], set()
    while pending:
        if (reference := pending.pop()) not in visited:
            visited.add(reference)
            source, references = get_definition(*reference)
            sources.append(source)
            pending += references
    return "\n".join(sources)
