# GDAL's sample must be true

**Problem.** GDAL takes a layer's type of shape, its way with ids, and any fields beyond the schema from one sample page. Several wrong answers come from what that page happens to hold.
3.6 asks for its first page with the very same request. Only a note of the sample tells the two apart, and no note proves nothing: it, or the sample, may have been lost.

**Tried, and undone: a made-up sample.** GDAL never follows a sample's `next` link, and we took it always to follow a page's. So that link led to a refusal, and the sample said whatever gave the right layer:

| In the sample | Mended | Open again |
| --- | --- | --- |
| A first id of null, where ids are text | `id = 'a' OR id = 'b'` gave only `b`, and `id = 'B#1'` gave `B` | `test_gdal_finds_both_of_two_ids`, `test_gdal_finds_an_id_that_needs_escaping` |
| A last shape with heights | A shapefile came out flat if the first page was | `test_gdal_declares_heights_that_its_first_page_lacks` |
| Every field, and every value an example of its type | Late fields were lost with the schema's reply | `test_gdal_keeps_late_fields_though_its_schema_was_lost_on_the_way_back` |

But a reader that stops within a page follows no link, and [stored the examples as data](bugs/gdal-copies-made-up-values.md). The null id also turned `id = 'a'` from one exact lookup into a scan that ignores case.

**Choice.** A sample has only true rows. Its link still leads to the refusal, which [catches a lost sample](bugs/gdal-lost-sample.md) for every reader that goes on.

**Weighed, on paper.**

- A true feature with heights, added to the sample: no index finds one, and a page would have it twice.
- `id` as a queryable: `NOT (id = 'a')` and `NOT (id = 'a' AND n = 1)` then arrive alike, and need different answers.
- GeoCouch's form for every sample would keep GDAL from reading `1-2-3` as a date where a page passes for one. It would give three empty fields to every layer with such text.
- Refusing a sample whose note cannot be stored would stop reads that stay at one node, and the next node would serve the others without any field.
