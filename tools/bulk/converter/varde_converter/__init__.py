"""The converter's parts. Those that read give GeoJSON values, and those that write take them."""
