# Import garbled the text of DXF files from AutoCAD 2007 on

- **Found by:** an independent tester (a model), in the part on import's formats.
- **How it showed:** "Blåbær" was stored as "BlÃ¥bÃ¦r".
- **Cause:** Such files are UTF-8, but GDAL 3.6 goes by the code page that their header still names.
- **Fix:** `dxf.py` sets `DXF_ENCODING` if the version is AC1021 or later, unless the file is not valid UTF-8.
- **Test:** `test_dxf_text_keeps_its_letters` in `tests/bulk/test_bulk_as_written.py`.
- **Cost:** Such a file is read through once more each time it is opened.
