# Import lost or cut values that GDAL could not read as their type

- **Found by:** an independent tester (a model), in the part on import's formats.
- **How it showed:** With a schema, the GML date `2024-01-02+01:00` was dropped and `1,5` became 1. A GPX time lost its zone or its hour, and an empty GMT number became 0.
- **Cause:** GDAL reads as much of a value as it can, without a warning.
- **Fix:** `as_written.py` compares each typed value with the file's text, and stores the text where they differ. GML, GMT and JML are read a second time with all columns as text. GPX passes an unusual time along in an extension.
- **Test:** `test_a_value_that_its_type_would_change_is_kept_as_text` in `tests/bulk/test_bulk_gml.py`, and those of GPX, GMT and JML in `tests/bulk/test_bulk_as_written.py`.
- **Cost:** Converting 50,000 lines of GML with a schema took 5.9 s against 2.9 s. A GMT or JML file is held in memory.
- **Tried:** Comparing only by `fromisoformat` and the digits made text of `2010/10/27  6:08:48+13`, which GDAL reads rightly. Converting GDAL's 108 sample files before and after showed that.
