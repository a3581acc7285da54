"""Prints results as a Markdown table, each row as soon as it is measured."""


class Table:
    def __init__(self, name_width, *titles):
        """The first column, of `name_width` characters, names the row."""
        self._widths = [name_width, *map(len, titles[1:])]
        self.print_row(*titles)
        self.print_row("-" * name_width, *("-" * (width - 1) + ":" for width in self._widths[1:]))

    def print_row(self, name, *values):
        cells = [str(value).rjust(width) for value, width in zip(values, self._widths[1:], strict=True)]
        print("|", " | ".join([name.ljust(self._widths[0]), *cells]), "|")
