// Holds a path, and waits to be killed. See windows.rs. By default it opens a file and lets other
// programs only read it. With `alone` it shares nothing, with `map` it keeps a view and no handle,
// and with `enter` it makes a folder its current one.
#include <stdio.h>
#include <string.h>
#include <windows.h>

static BOOL hold(const char *path, const char *how) {
    if (!strcmp(how, "enter")) {
        return SetCurrentDirectoryA(path);
    }
    DWORD sharing = strcmp(how, "alone") ? FILE_SHARE_READ : 0;
    HANDLE file = CreateFileA(path, GENERIC_READ, sharing, NULL, OPEN_EXISTING, FILE_FLAG_BACKUP_SEMANTICS, NULL);
    if (strcmp(how, "map")) {
        return file != INVALID_HANDLE_VALUE;
    }
    HANDLE mapping = CreateFileMappingA(file, NULL, PAGE_READONLY, 0, 0, NULL);
    return MapViewOfFile(mapping, FILE_MAP_READ, 0, 0, 0) && CloseHandle(mapping) && CloseHandle(file);
}

int main(int count, char **arguments) {
    if (!hold(arguments[1], count > 2 ? arguments[2] : "")) {
        return 1;
    }
    puts("{\"event\": \"holding\"}");
    fflush(stdout);
    Sleep(INFINITE);
}
