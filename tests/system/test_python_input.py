"""Python stores each number as what its caller meant, or refuses it."""

from collections import namedtuple

import numpy as np
import pytest

from harness import PATIENCE_S


@pytest.fixture
def book(farlist, up):
    with farlist.connect(up().address, deadline_s=PATIENCE_S) as client:
        yield client.create("a")


def array(names, *row):
    return np.array([row], [(name, "i8") for name in names.split()])


def test_named_fields_go_by_their_names(book):
    book.insert_many(array("Account ID time price value", 42, 7, 1, 995, 100))
    book.insert_many(list(array("value id time price", 50, 8, 2, 996)))
    book.insert_many([namedtuple("Order", "id time price value")(9, 3, 997, 25)])
    book.insert_many([namedtuple("Order", "price at order size")(998, 4, 10, 5)])
    book.insert_many(array("f0 f1 f2 f3", 999, 5, 11, 1))
    assert list(book) == [(995, 1, 7, 100), (996, 2, 8, 50), (997, 3, 9, 25), (998, 4, 10, 5), (999, 5, 11, 1)]
    assert book.first().account == 42
    keys = array("id time price", 7, 1, 995)
    assert book.find_many(keys) == [100] and keys[0] in book


def test_one_field_in_its_place_may_have_another_name(book):
    book.insert_many(array("price time id quantity", 995, 1, 7, 100))
    book.insert_many(list(array("price time order value account", 996, 2, 8, 50, 42)))
    assert list(book) == [(995, 1, 7, 100), (996, 2, 8, 50)]


def test_fields_whose_meaning_is_in_doubt_are_refused(farlist, book):
    indexed = namedtuple("Row", "Index price time id value")(0, 995, 1, 7, 100)
    for rows in array("price time id value side", 995, 1, 7, 100, 1), array("a b c d", 7, 1, 995, 100), [indexed]:
        with pytest.raises(farlist.Invalid, match="the fields must be price, time, id, value"):
            book.insert_many(rows)
    assert not book


@pytest.mark.parametrize("names", ["Index px ts oid", "Index px ts oid qty"])
def test_the_index_of_a_data_frame_is_not_taken_for_the_price(farlist, book, names):
    row = namedtuple("Pandas", names)(*range(len(names.split())))
    with pytest.raises(farlist.Invalid, match="not Index, px"):
        book.insert_many([row])
    assert not book


def test_a_changed_entry_keeps_its_account(book):
    book.insert((995, 1, 7), 100, account=42)
    old = book.first()
    book.insert_many([old._replace(price=996), old._replace(price=997, account=0)])
    assert [(entry.price, entry.account) for entry in book] == [(995, 42), (996, 42), (997, 0)]
