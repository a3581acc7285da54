"""Command-line options as dictionaries, in which the value of a flag is None."""

import argparse
import shlex
from pathlib import Path


def parse_options(words):
    options = {}
    for word in words:
        if word.startswith("--"):
            name = word
            options[name] = None
        elif not options or options[name] is not None:
            raise SystemExit(f"value={word} follows no option in {shlex.join(words)}")
        else:
            options[name] = word
    return options


def merge_options(default_text, override_words):
    """An override with the value `none` removes the option."""
    options = parse_options(shlex.split(default_text)) | parse_options(override_words)
    return {name: value for name, value in options.items() if value != "none"}


def list_arguments(options):
    return [str(word) for option in options.items() for word in option if word is not None]


def add_config_argument(parser):
    """For a benchmark that neither stops nor changes nodes."""
    parser.add_argument("--config", type=Path, help="a running cluster to use instead of a new one")


def add_selection_argument(parser, name, choices):
    """Adds a positional list of `choices`, which are all selected by default."""

    def check_choice(value):
        if value not in choices:
            raise argparse.ArgumentTypeError(f"{value} is none of {' '.join(choices)}")
        return value

    # Before Python 3.12, argparse's own `choices` refuses an empty list.
    parser.add_argument(
        name, nargs="*", type=check_choice, default=list(choices), help=" ".join(choices)
    )
