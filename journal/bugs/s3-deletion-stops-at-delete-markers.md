# A deletion left versions in an S3 archive

Found by a model tester of outside services.

**How it showed.** `workflow delete` succeeded, and 7 of 8 versions stayed, when a page of the listing had only delete markers.

**Cause.** The deletion ignored `NextKeyMarker`. The search for copies read one page, and took an error body with status 200 for an empty listing.

**Fix.** Both read every page, and fail on a response that is no listing of versions.

**Cost.** A deletion fails on a server that ignores `?versions`.

**Test.** `ArchiveTest.findsAndDeletesVersionsAfterAPageOfDeleteMarkers` and `refusesAResponseThatIsNoListingOfVersions`
