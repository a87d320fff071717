// The functions that can run an argument's own methods while it is converted or released.
// Both `exit.rs` and `build.rs` read this list.
guard! {
    fn PyNumber_Index(*mut PyObject) -> *mut PyObject;
    fn PyLong_AsLong(*mut PyObject) -> c_long;
    fn PyFloat_AsDouble(*mut PyObject) -> f64;
    fn PyObject_Size(*mut PyObject) -> Py_ssize_t;
    fn PyObject_GetIter(*mut PyObject) -> *mut PyObject;
    fn PyIter_Next(*mut PyObject) -> *mut PyObject;
    fn PyBuffer_Release(*mut Py_buffer) -> ();
    fn _Py_DecRef(*mut PyObject) -> ();
}
