# The converter ended in a traceback, and lost warnings that were not UTF-8

- **Found by:** a developer, who then fed it 11,000 damaged files of 24 kinds.
- **How it showed:** 208 of them gave a Python traceback. Worse, a Shapefile with a Latin-1 byte in a number was imported as 0, with exit 0.
- **Cause:** GDAL's Python module cannot pass a message that is not UTF-8 to a handler. It then fails a later call, or drops the message. It also takes back no name that is not UTF-8, and no text with a zero byte. Only two kinds of exception were caught.
- **Fix:** The handler is registered through `ctypes`, and gets bytes. Such names are refused as the cause. Any other exception becomes one line with its own words.
- **Test:** `tests/bulk/test_bulk_damage.py`.
- **Cost:** None.
