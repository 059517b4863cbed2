# One lost list kept `dump` from saving the others

**How it showed.** At 3f60caa, after two machines had died, `dump` wrote nothing although 26 or more lists were whole.
`restore --merge` stopped at the first `lost`.

**Cause.** Both commands gave up at their first error.

**Fix.** `dump --partial` saves the lists that are whole, and `--fill-from` takes the others from an earlier dump. `restore`
goes on past lists that need a lost home. See [operators.md](../operators.md#from-a-lost-home-to-a-healthy-cluster).

**Cost.** If names are lost too, a partial dump reads every slot. The file's format is the same.

**Test.** `test_the_documented_way_*` in `system/test_disasters.py`. The first reproduction was run again at 0020fc8: 23 of
40 lists were whole, and a dump was written.
