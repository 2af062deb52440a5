"""XML that is changed before GDAL reads it."""

from pathlib import PurePath
from xml.etree import ElementTree
from xml.etree.ElementTree import Element
from xml.parsers import expat

from osgeo import gdal

from .opened import open_dataset


def parse(text: bytes) -> Element:
    """Without namespaces, since many files use a prefix such as gx: that they do not declare."""
    builder, parser = ElementTree.TreeBuilder(), expat.ParserCreate()
    parser.StartElementHandler, parser.EndElementHandler = builder.start, builder.end
    parser.CharacterDataHandler = builder.data
    parser.Parse(text, True)
    root = builder.close()
    own = root.tag[: root.tag.find(":") + 1]
    for element in root.iter():
        element.tag = element.tag.removeprefix(own)
    return root


def open_changed(path: str, content: bytes) -> gdal.Dataset:
    copy = f"/vsimem/{PurePath(path).name}"
    gdal.FileFromMemBuffer(copy, content)
    return open_dataset(copy)
