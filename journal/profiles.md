# Profiles for GIS clients

**Problem.** Nine ordinary API files asked "is this QGIS, GDAL or OWSLib?", and GDAL was known by two headers. OkHttp and Go send those too,
so they were shown 9007199254740993 and `["E6","E18"]` as strings, and a PUT stored them so.

**Choice.** `Profile` in api/profile.h is the one interface, and api/compat/ has three of them. The client's name chooses, or a root such as `/gdal`. From
format 4 the links carry that root, so the name no longer matters behind them. A profile has its own table of routes, which replaced five hooks that
I had first planned, for the schema, the queryables and the like. `/gdal` only reads, so its spellings cannot be written through it.

Two clients have no name of their own. I logged their real requests:

| Client | Options | Built |
| --- | --- | --- |
| GDAL 3.6, Debian 12's, sends no `User-Agent` | Demand `/gdal`: the documented command would silently lose ids and fields again. Take every nameless client for it: that catches Node and `http.client` | No name and just its headers give its links. Values are respelled only once that opening has fetched GDAL's form of the schema |
| GDAL within QGIS has QGIS's name | It begins at the collections and forbids caches, where QGIS's own layers begin at the landing page | Kept. Both now get one API document, which removed a second guess |

## What is recorded now

**GDAL's schema and sample.** It goes on without fields if either fails. A host used to remember only its own refusals. Now each success is a note under
the opening, and pages need both. The host's memory stays in front of the notes, so one connection works while nothing can be written. It costs two small commits for each
opened layer. A reply that a proxy loses after taking it still counts as sent. With that, a refusal of the schema is visible, so GIS clients no longer
skip the check that the definitions are current. I had meant to put a revision into the token, and deleted the exception instead.

**A repeat or a second feature.** These pairs send the same requests:

| One meaning | The other | Before | Now |
| --- | --- | --- | --- |
| A save that broke off unseen, saved twice more | A lone copy, saved again after its 409 | 201, nothing stored | 409 until the user opens the link in the message |
| Qt resends an insert whose reply was lost | A script adds two equal features with `FastInsert` | 201, nothing stored | Likewise |
| A, refused B; then A without B | A; refused B, discarded; then a copy of A | 201, nothing stored | The same. Refusing would send every mended save through the link |

The price is that a lost reply now needs the user, where it used to heal unseen. Storing every insert would double features again. Refusing for ever
would make the user pick the stored features out of the edit buffer. The link is a GET, since its reader has only a browser.

**A far piece of a split.** The old shape was found through the shortened feature, which a far piece does not touch. A layer in degrees now lists what it has reshaped, with
the old boxes, and an insert looks at the last 32. An index by cell would have no such bound, but would cost about 32 reads for every insert, also in a layer that has reshaped nothing.
Where no edge tells two close vertices apart, the insert is refused: a patch is exact, so the user can save it elsewhere and move it back.

## Text that looks like a date

GDAL opens each page as a GeoJSON file, types it alone, and copies its values into the layer, so `1-2-3` became `2001/02/03`. A list of one, which works for QGIS, comes out as `(1:1-2-3)`.
A refusal would make the data unreadable, also with the option that avoids the fault. But its reader knows GeoCouch's form, with the real properties one level down, and types the fields by what
the first feature has beside them. So such a page gets a text there. It was run with 3.6.2 and 3.12.2. Two traps came from its source: the form would add `_id` and `_rev` to the layer if the sample had it,
and GDAL removes the form's `type` field, so that name cannot be helped. A GDAL that drops this form would need the profile to change; `test_profiles.py` would show it.

My first version knew the sample only from the host's memory. Behind a round-robin nginx, 3.6 then respelled 1,001 of 1,501 values. Hence the notes for nameless openings too.

## What remains

[remaining-rows.md](remaining-rows.md) has what a second look made of these.

| Row | Why |
| --- | --- |
| A refused save leaves a split half done | The first PATCH is byte for byte a whole save that shortens a line, and QGIS reports it as done. Holding it back or undoing it would lose confirmed saves |
| A new feature is changed or discarded after a failed save | QGIS sends nothing for a discard, and a changed form after an unseen failure is two good saves |
| A just-added shared vertex moves by under 10 cm, along with another | The insert never told where it was drawn, so this is the same request as the plain first reshaping of any new, joined road. Refusing would end editing in degrees. Not built: store it as sent, and move the layer's own new neighbours with it. That writes features which the request does not name |
| A copied number in a field with text | QGIS sends `"2"` for both 2 and the text. A refusal would leave no way to enter that text. Not built: show such text in quotes, which changes what tables and filters see |
| Filters with a declared date | `a AND TRUE` arrives as `TRUE`, as it rightly does when drawing. Showing declared dates as text would end it, and take the date type from every user for the sake of that filter. Not built |
| Filters with a keyword's field | See [qgis-filters.md](qgis-filters.md) |
