"""TPC-H's tables and its 22 queries, with the specification's parameters for validation."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

from pyspark.sql import SparkSession

PARAMETERS = """
90
15,BRASS,EUROPE
BUILDING,1995-03-15
1993-07-01
ASIA,1994-01-01
1994-01-01,0.06,24
FRANCE,GERMANY
BRAZIL,AMERICA,ECONOMY ANODIZED STEEL
green
1993-10-01
GERMANY,0.0001
MAIL,SHIP,1994-01-01
special,requests
1995-09-01
1996-01-01
Brand#45,MEDIUM POLISHED,49,14,23,45,19,3,36,9
Brand#23,MED BOX
300
Brand#12,Brand#23,Brand#34,1,10,20
forest,1994-01-01,CANADA
SAUDI ARABIA
13,31,23,29,30,18,17
"""


def make_tables(folder: str, scale: float) -> None:
    options = f"--scale-factor={scale} --parts=4 --quiet --output-dir".split()
    subprocess.run(["tpchgen-cli", "parquet", *options, folder], check=True)


def open_tables(spark: SparkSession, folder: str) -> None:
    for table in Path(folder).iterdir():
        spark.read.parquet(str(table)).createOrReplaceTempView(table.stem)


def sort_keys(query: str) -> list[str]:
    """The columns by which a query's rows are ordered."""
    keys = query.partition("order by")[2]
    return [key.split()[0] for key in keys.split(",") if key]


def queries(built: Path) -> Iterator[str]:
    templates = Path(built, "queries.txt").read_text().split("\f")[:-1]
    for template, values in zip(templates, PARAMETERS.strip().splitlines(), strict=True):
        text = re.sub(r":(\d+)", lambda at: values.split(",")[int(at[1]) - 1], template)
        # Spark lacks the precision of an interval, and query 15's view needs no catalogue.
        text = text.replace("day (3)", "day").replace(":s", "")
        text = re.sub(r"create view (.*?) as(.*?);", r"with \1 as (\2)", text, flags=re.S)
        yield text.split(";")[0]
