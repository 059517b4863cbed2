# Traces as spreadsheets save them

**Problem.** `replay` refused 14 ordinary forms of CSV, mostly with "the header must be…".

| option | verdict |
| --- | --- |
| Boost.Tokenizer, which we have already | It escapes by backslash, and not by doubled quotes. |
| fast-cpp-csv-parser | Its separator is a template argument, a cell cannot span lines, and Debian's is from 2016. |
| **libcsv** | Kept. It splits rows and cells, and we choose the separator: the one by which some early row has all eight columns. |

Of 68 rewritten forms of one trace, 31 give the same book, and 34 are refused with their line and cause. One has no rows. Two change a list's name, to `ASKS` and `asks.`, which are other names.

`1,000`, `1.000` and `1E+03` stay refused. A price is an integer, so `1.000` may be a thousand or a mistake, and a spreadsheet writes an exponent when it has dropped digits. UTF-16 is refused by name.
A spreadsheet that has rounded a 19-digit time and writes it out in full cannot be told from the truth, so the manual warns of that.
