# Import refused GML with several geometries and no schema

- **Found by** a developer, while making import refuse what GDAL would misread.
- **It showed** as a refusal of sound files.
- **Cause.** Without a schema GDAL finds one geometry in a feature.
- **Fix.** Import has GDAL describe the file, adds each property that holds a geometry, and opens it with that. The first is the feature's, and the others become properties, as with a schema.
- **Test.** `test_gml_with_several_geometries_in_a_feature_is_read_without_a_schema`.
- **Cost.** Such a file is read twice more.
- **Left.** Geometries that are nested deeper, or share a property's name, are still refused.
