"""Games that shells play with the calls that span keys or lists. Each has its own lists, and its own judge.

A game has `lists`, `set_up(ask)`, `play(ask)` for one turn, and `judge(calls, final)`, which yields complaints.
A judge reads only the transcript, and no fault excuses what it finds.
"""

from .bank import Bank
from .changes import Changes
from .fills import Fills
from .keys import Keys
from .quotes import Quotes

GAMES = {game.__name__.lower(): game for game in (Keys, Changes, Fills, Bank, Quotes)}
