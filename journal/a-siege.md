# A siege
